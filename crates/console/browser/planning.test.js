import assert from "node:assert/strict";
import { utimesSync } from "node:fs";
import { join } from "node:path";
import { pathToFileURL } from "node:url";
import { browserTest, fleet, follow, order, planFile, rovers, sees, until } from "./rig.js";

function hasRows(page, count) {
  return page.waitForFunction(
    (count) => document.querySelectorAll("tbody tr").length === count,
    count,
  );
}

browserTest(
  "an order under a filter is for the listed tasks, and stuck ones stand apart",
  async (rig) => {
    const [home, [{ address }]] = await fleet(rig, 3, 3);
    const plan = planFile(
      rig,
      { name: "bad/{1,2}", kind: "broken" },
      { name: "next", inputs: ["bad/1"] },
      { name: "last", inputs: ["next"] },
      { name: "idle/{i}", each: { i: "1..33" }, inputs: ["raw/{i}"], near: "rover-2" },
    );
    rig.corvid("submit", plan, "--node", home);
    const counts = () =>
      JSON.parse(rig.corvid("status", "sol", "--node", home, "--stale", "--json")).answer.counts;
    await until("two failures", () => counts().failed === 2);
    const page = await rig.open(address);
    await follow(page, "sol");
    await page.getByRole("row", { name: /^last stuck/ }).waitFor();
    await page.locator(".tile", { hasText: /^waiting33/ }).waitFor();
    await sees(page, "waits behind a failed or cancelled task", "stuck");
    await page.getByLabel("State").selectOption("stuck");
    await hasRows(page, 2);
    await follow(page, "last");
    await sees(page, "last is stuck behind bad/1, which failed", "stuck-task");
    await follow(page, "bad/1");
    await follow(page, "Back to its plan");

    await follow(page, "idle/7");
    await page
      .getByRole("row", { name: /^raw\/7 .*not heard of yet expected on rover-2/ })
      .waitFor();
    await sees(page, "Inputs that it may lack", "lacks");
    await follow(page, "raw/7");
    await sees(page, "it is expected to appear on rover-2");
    await page.goBack();
    await follow(page, "Back to its plan");

    await page.getByLabel("State").selectOption("failed");
    await hasRows(page, 2);
    await page.getByRole("button", { name: "Cancel listed tasks…" }).click();
    await sees(page, "Cancel 2 tasks?", "question");
    await page.getByRole("button", { name: "Cancel 2 tasks" }).click();
    await sees(page, "The order for 2 tasks is stored");
    assert.deepEqual([counts().cancelled, counts().waiting], [2, 35]);

    await page.getByLabel("State").selectOption("");
    await hasRows(page, 37);
    await page.getByRole("button", { name: "Dismiss" }).click();
    await order(page, "Retry plan", "Retry 2 tasks");
    await sees(page, "The order for 2 tasks is stored");
    assert.equal(counts().cancelled, 0);
  },
);

browserTest("of 60 rovers and 200,000 tasks, the silent holders come first", async (rig) => {
  const [home, nodes] = await fleet(rig, 60, 3);
  const block = (name, r, i) => ({
    name,
    each: { r, i },
    inputs: ["raw/{r}/{i}"],
    near: "rover-{r}",
  });
  const plan = planFile(
    rig,
    block("a/{r}/{i}", "1..2", "1..99970"),
    block("b/{r}/{i}", "3..3", "1..3"),
    block("c/{r}/{i}", "4..60", "1..1"),
  );
  rig.corvid("submit", plan, "--node", home);
  const page = await rig.open(nodes[0].address);
  await follow(page, "sol");
  await sees(page, "200,000 tasks");
  const holders = page.locator(".list.long li");
  await holders.filter({ hasText: /^rover-3heard/ }).waitFor();
  const names = () => holders.locator("a").allTextContents();
  assert.equal((await names()).at(-1), "rover-3");
  nodes[2].child.kill("SIGKILL");
  await holders
    .filter({ hasText: /^rover-3heard/ })
    .getByText("away")
    .waitFor();
  assert.deepEqual((await names()).slice(-2).sort(), ["rover-1", "rover-2"]);

  await holders.getByRole("link", { name: "rover-3", exact: true }).click();
  await hasRows(page, 3);
  await sees(page, "b/3/2", "holders");
  assert.equal(await page.getByLabel("Holder").inputValue(), "rover-3");
  await order(page, "Cancel listed tasks", "Cancel 3 tasks");
  await sees(page, "3 cancelled");
});

browserTest("the form for plans keeps its draft and its receipt", async (rig) => {
  const [, [{ address }]] = await fleet(rig, 1, 1);
  const page = await rig.open(address);
  const button = page.getByRole("button", { name: "Submit" });
  await follow(page, "Submit");
  const file = planFile(rig, { name: "t" });
  await page.getByLabel("Choose a file").setInputFiles(file);
  // Chromium notes a chosen file's time a moment later, and surely before it reads the file.
  await page.getByLabel("Choose a file").evaluate((input) => input.files[0].text());
  utimesSync(planFile(rig, { name: "edited" }), 1e9, 1e9);
  await button.click();
  await sees(page, "plan.json has changed or moved since it was chosen");

  const sheet = "name,kind,runtime,output_size,deadline\nt,k,1s,1 kB,1h";
  await page.getByLabel("Or paste it").fill(sheet);
  await page.getByLabel("Format").selectOption("csv");
  await button.click();
  await sees(page, "Give the pasted plan a name");
  await page.getByLabel("Name of the plan").fill("ridge v1.2");
  await follow(page, "Fleet");
  await sees(page, "1 node");
  await follow(page, "Submit");
  assert.equal(await page.getByLabel("Or paste it").inputValue(), sheet);
  await button.dblclick();
  await sees(page, "ridge v1.2 (1 task) is stored on this node", "receipt");
  await button.click();
  await follow(page, "ridge v1.2");
  await follow(page, "Submit");
  assert.equal(await page.getByLabel("Or paste it").inputValue(), "");
  await page.getByLabel("Choose a file").setInputFiles(file);
  await button.click();
  await sees(page, "sol (1 task) is stored on this node");
});

browserTest("a simulation's page calls no task late that is not yet due", async (rig) => {
  rig.file("fleet.toml", `name = "f"\nmax_drift_ppm = 1\nkind.k.synthetic = true\n${rovers(4)}`);
  rig.file("contacts.csv", "start,end,a,b,rate\n0,3600,rover-1,rover-2,1000000\n");
  const inputs = ["raw/never"];
  planFile(rig, { name: "missed", inputs, deadline: "10m" }, { name: "open/{1..5}", inputs });
  rig.file(
    "scenario.toml",
    `fleet = "fleet.toml"\ncontacts = "contacts.csv"\nduration = "1h"
    submit = [{ at = "0s", node = "rover-1", plan = "plan.json" }]
    fault = [{ at = "20m", node = "rover-2", kind = "destroy" }]`,
  );
  const report = JSON.parse(rig.corvid("sim", "scenario.toml", "--html", "trial.html", "--json"));
  assert.deepEqual(report.late, { not_due: 5, no_input: 1 });
  const page = await rig.open(pathToFileURL(join(rig.dir, "trial.html")).href);
  await sees(page, "Why tasks were late1 task");
  await sees(page, "rover-2 after 20m");
  await sees(page, "5 not yet due", "not-due");
  await hasRows(page, 1);
  await follow(page, "sol");
  await follow(page, "open/1");
  await sees(page, "open/1 was not finished. The run ended before its deadline.");
  await follow(page, "Fleet");
  await page.getByRole("row", { name: /rover-2.*destroyed/ }).waitFor();
  assert.equal(await page.getByText("destroyed").count(), 1);
});

browserTest("a plan with too much work says what to drop", async (rig) => {
  const [home, [{ address }]] = await fleet(rig, 3, 3);
  const block = { inputs: ["raw/none"], runtime: "1h" };
  const plan = planFile(
    rig,
    { ...block, name: "high/{1..5}", priority: 8 },
    { ...block, name: "low/{1..130}", priority: 2 },
  );
  rig.corvid("submit", plan, "--node", home);
  const page = await rig.open(address);
  await follow(page, "sol");
  await page.getByText(/^Expected: \d\d of 135 tasks on time/).waitFor();
  await page
    .getByText(
      /too few slots; drop or postpone 1\d\d of priority 2, among them 1\d\d of the block from low\/1\.$/,
    )
    .waitFor();
  await sees(page, "Priority 8", "outlook");
});

browserTest(
  "a plan and an amendment show their outlook first, and a finished plan its figures",
  async (rig) => {
    const [home, [{ address }]] = await fleet(rig, 3, 3);
    const waiting = { inputs: ["raw/a"], runtime: "1h" };
    const plan = planFile(
      rig,
      { name: "high/{1..10}", priority: 8, ...waiting },
      { name: "low/{1..100}", priority: 2, ...waiting },
      { name: "quick/{1..4}", priority: 9 },
    );
    const page = await rig.open(address);
    await follow(page, "Submit");
    await page.getByLabel("Choose a file").setInputFiles(plan);
    await page.getByRole("button", { name: "Check" }).click();
    await sees(page, "has not been submitted");
    await sees(page, "too few slots; drop or postpone", "checked");
    await sees(page, "Block from low/1");
    assert.doesNotMatch(rig.corvid("status", "--node", home, "--stale"), /sol/);
    await page.getByRole("button", { name: "Submit" }).click();
    await follow(page, "sol");

    await page.getByLabel("Name starts with").fill("low/");
    await page.keyboard.press("Enter");
    await page.getByRole("button", { name: "Amend listed tasks…" }).click();
    const dialog = page.getByRole("dialog");
    await dialog.getByLabel("Deadline").fill("200");
    await dialog.getByText(/^Expected: 1\d\d of 114 tasks/).waitFor();
    await sees(page, /^As it is: \d\d of 114 tasks/, "amend");
    await dialog.getByRole("button", { name: "Amend" }).click();
    await sees(page, "The amendment of 100 tasks is stored");
    await sees(page, /^Expected: 1\d\d of 114 tasks/);

    for (const prefix of ["high/", "low/"])
      rig.corvid("cancel", "sol", "--prefix", prefix, "--node", home);
    await page.getByLabel("Name starts with").fill("");
    await page.keyboard.press("Enter");
    await page.locator(".tile", { hasText: /^late0/ }).waitFor();
    await page.getByRole("row", { name: /^k quick\/1 4 of 4 1s .* 1 kB 1 kB 1 kB/ }).waitFor();
    await sees(page, "Measured and estimated", "measured");
  },
);

browserTest("a report with wrong results does not call itself clean", async (rig) => {
  rig.file("fleet.toml", `name = "f"\nmax_drift_ppm = 1\nkind.k.synthetic = true\n${rovers(2)}`);
  rig.file("contacts.csv", "start,end,a,b,rate\n0,3600,rover-1,rover-2,1000000\n");
  planFile(rig, { name: "t/{1..5}", nodes: ["rover-1"] });
  rig.file(
    "scenario.toml",
    `fleet = "fleet.toml"\ncontacts = "contacts.csv"\nduration = "1h"
    submit = [{ at = "1m", node = "rover-1", plan = "plan.json" }]
    fault = [{ at = "0s", node = "rover-1", kind = "stuck-bit", share = 1.0, for = "1h" }]`,
  );
  rig.corvid("sim", "scenario.toml", "--html", "trial.html");
  const page = await rig.open(pathToFileURL(join(rig.dir, "trial.html")).href);
  await page.locator(".tile", { hasText: /^Audit5 wrong results/ }).waitFor();
});
