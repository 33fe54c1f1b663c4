// What the console does not know, it does not show as fact.

import assert from "node:assert/strict";
import { join } from "node:path";
import { pathToFileURL } from "node:url";
import { ESTIMATES, browserTest, fleet, follow, planFile, rovers, sees, visit } from "./rig.js";

/** The console on the page of the plan `sol`, in a fleet of three. */
async function onPlan(rig, ...blocks) {
  const [home, [{ address }]] = await fleet(rig, 3, 3);
  const corvid = (...args) => rig.corvid(...args, "--node", home);
  corvid("submit", planFile(rig, ...blocks));
  const page = await rig.open(address);
  await follow(page, "sol");
  return { page, corvid, dialog: page.getByRole("dialog") };
}

/** The report of an hour in which rover-1 submits `plan.json`, and all four rovers are in contact. */
function simulated(rig, more = "") {
  rig.file("fleet.toml", `name = "f"\nmax_drift_ppm = 1\nkind.k.synthetic = true\n${rovers(4)}`);
  const links = [2, 3, 4].map((peer) => `0,3600,rover-1,rover-${peer},1000000\n`);
  rig.file("contacts.csv", `start,end,a,b,rate\n${links.join("")}`);
  rig.file(
    "scenario.toml",
    `fleet = "fleet.toml"\ncontacts = "contacts.csv"\nduration = "1h"
    [[submit]]\nat = "0s"\nnode = "rover-1"\nplan = "plan.json"\n${more}`,
  );
  rig.corvid("sim", "scenario.toml", "--html", "trial.html");
  return rig.open(pathToFileURL(join(rig.dir, "trial.html")).href);
}

browserTest("an accepted result with one copy left is listed as it is counted", async (rig) => {
  const [home, nodes] = await fleet(rig, 2, 2);
  const corvid = (...args) => rig.corvid(...args, "--node", home);
  corvid("submit", planFile(rig, { name: "t/{1..3}" }));
  corvid("wait", "sol");
  nodes[1].child.kill("SIGKILL");
  await nodes[1].child.ended;
  corvid("retire", "rover-2", "--linked");
  const page = await rig.open(nodes[0].address);
  await follow(page, "Only one copy");
  await sees(page, "3 datasets");
  await page
    .getByRole("row", { name: /^t\/\d result/ })
    .nth(2)
    .waitFor();
});

browserTest("a node that is frozen is not shown as in contact", async (rig) => {
  const [, [{ address }]] = await fleet(rig, 2, 2);
  const page = await rig.open(address);
  await sees(page, "in contact with 1 node");
  // The page must not wait for a request to time out.
  await page.evaluate(() => (AbortSignal.timeout = () => null));
  await page.route(/\/v1\//, () => {});
  await page.locator("#knowledge", { hasText: "no answer" }).waitFor();
});

browserTest("the top bar follows the node on a page that it cannot answer", async (rig) => {
  const [, nodes] = await fleet(rig, 2, 2);
  const page = await rig.open(nodes[0].address);
  await sees(page, "in contact with 1 node");
  await visit(page, "nothing");
  await sees(page, "Not known here");
  nodes[1].child.kill("SIGKILL");
  await sees(page, "alone, last word");
});

browserTest("a check's verdict goes when the plan is edited", async (rig) => {
  const [, [{ address }]] = await fleet(rig, 1, 1);
  const page = await rig.open(address);
  await follow(page, "Submit");
  await page.getByLabel("Choose a file").setInputFiles(planFile(rig, { name: "t" }));
  await page.getByRole("button", { name: "Check" }).click();
  await sees(page, "is valid");
  await page.getByLabel("Choose a file").setInputFiles(rig.file("other.json", "{"));
  assert.equal(await page.getByText("is valid").count(), 0);
});

browserTest("what is typed while a plan is on its way is kept", async (rig) => {
  const [, [{ address }]] = await fleet(rig, 1, 1);
  const page = await rig.open(address);
  await follow(page, "Submit");
  const field = page.getByLabel("Or paste it");
  await field.fill(JSON.stringify({ name: "sol", tasks: [{ ...ESTIMATES, name: "t" }] }));
  await page.getByLabel("Format").selectOption("json");
  await page.route(/\/plans\?file/, (route) => field.fill("next").then(() => route.continue()));
  await page.getByRole("button", { name: "Submit" }).click();
  await sees(page, "sol (1 task) is stored");
  assert.equal(await field.inputValue(), "next");
});

browserTest("a report gives no wait if nothing was accepted", async (rig) => {
  planFile(rig, { name: "t", inputs: ["raw/never"] });
  const page = await simulated(rig);
  assert.match(await page.locator(".tile", { hasText: "Median wait" }).textContent(), /wait–/);
});

browserTest("a report counts two plans of one name apart", async (rig) => {
  planFile(rig, { name: "a/{1..2}" });
  const tasks = [{ ...ESTIMATES, name: "b/{1..3}" }];
  rig.file("second.json", JSON.stringify({ name: "sol", tasks }));
  const page = await simulated(
    rig,
    `[[submit]]\nat = "1m"\nnode = "rover-1"\nplan = "second.json"`,
  );
  await sees(page, "2 of 2 tasks on time");
  await sees(page, "3 of 3 tasks on time");
});

browserTest("a holder's link leads to the tasks that it counts", async (rig) => {
  const { page, corvid } = await onPlan(
    rig,
    { name: "a/{1,2}", inputs: ["raw/go"], near: "rover-2" },
    { name: "b", inputs: ["a/1"], near: "rover-2" },
    { name: "c", inputs: ["raw/go"], near: "rover-2" },
  );
  corvid("cancel", "sol", "--prefix", "a/");
  await sees(page, "2 cancelled");
  const holder = page.locator(".list.long li").first();
  const counted = Number(await holder.locator(".number").textContent());
  await holder.getByRole("link").click();
  await page.getByRole("button", { name: "Cancel listed tasks…" }).waitFor();
  assert.equal(await page.locator("tbody tr").count(), counted);
});

browserTest("dialogs say what an order cannot do", async (rig) => {
  const { page, corvid, dialog } = await onPlan(rig, { name: "a/{1,2}", inputs: ["raw/go"] });
  corvid("cancel", "sol", "a/1");
  await page.getByLabel("Name starts with").fill("z");
  await page.getByRole("button", { name: /^Amend/ }).click();
  await sees(page, "Nothing to amend");
  await dialog.getByRole("button", { name: "Go back" }).click();
  await page.getByLabel("Name starts with").fill("");
  await page.getByRole("button", { name: /^Retry/ }).click();
  await sees(page, "A task whose runs never agreed stays failed");
});

browserTest("a repeat's page says that it is one", async (rig) => {
  const [home, [{ address }]] = await fleet(rig, 1, 1);
  const tasks = [{ ...ESTIMATES, name: "t/{sol}" }];
  const plan = { name: "daily", repeat: { every: "24h", first: 12 }, tasks };
  rig.corvid("submit", rig.file("plan.json", JSON.stringify(plan)), "--node", home);
  const page = await rig.open(address);
  await follow(page, "daily-12");
  await sees(page, "It is repeat 12 of daily, which begins every 1d");
});

browserTest("a download that breaks off says why", async (rig) => {
  const [home, [{ address }]] = await fleet(rig, 1, 1);
  rig.corvid("put", "--node", home, "raw/1", rig.file("data", "pixels"));
  const page = await rig.open(address);
  await visit(page, "raw/1");
  await sees(page, "pixels");
  // A node that finds a chunk damaged can only end its answer early.
  await page.evaluate(() => {
    const [whole, pull] = [fetch, (body) => body.error(new TypeError("Failed to fetch"))];
    window.fetch = async (url, init) =>
      url.startsWith("v1/data?") ? new Response(new ReadableStream({ pull })) : whole(url, init);
  });
  await page.getByRole("button", { name: "Download" }).click();
  await sees(page, "finds its copy damaged");
});

browserTest("a name cannot turn the sentence around it", async (rig) => {
  const { page } = await onPlan(rig, { name: "a\u202eb", inputs: ["raw/go"] });
  await visit(page, "a\u202eb");
  assert.match(await page.locator(".sentence").textContent(), /^a\\u\{202e\}b waits/);
});
