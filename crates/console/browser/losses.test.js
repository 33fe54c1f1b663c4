// Nothing hides a loss, an order, or the reason for a wait.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import {
  ESTIMATES,
  browserTest,
  fleet,
  follow,
  kill,
  order,
  planFile,
  rovers,
  sees,
  shell,
  until,
  visit,
} from "./rig.js";

/** The plan `sol` has two results that fit only on rover-3, like their input. Then that rover is lost. */
async function afterLoss(rig) {
  const large = rovers(3).replace("{1..3}", "3");
  const folders = await rig.init(rovers(2).replace("1 GB", "20 MB") + large, [
    "rover-1",
    "rover-2",
    "rover-3",
  ]);
  const nodes = [];
  for (const folder of folders) nodes.push(await rig.node(folder));
  const { corvid, ask } = shell(rig, folders[0]);
  rig.corvid("put", "raw/big", rig.file("big", Buffer.alloc(25e6)), "--node", folders[2]);
  const block = { name: "t/{1,2}", inputs: ["raw/big"], near: "rover-3", output_size: "25 MB" };
  corvid("submit", planFile(rig, block));
  await until("two local results", () => ask("status", "sol").counts.local === 2);
  const page = await rig.open(nodes[0].address);
  await follow(page, "Only one copy");
  await page.getByRole("row", { name: /^rover-3/ }).waitFor();
  await kill(nodes[2]);
  return { page, corvid };
}

browserTest("what went with a retired node is listed as lost", async (rig) => {
  const { page, corvid } = await afterLoss(rig);
  corvid("retire", "rover-3", "--linked");
  const card = page.locator(".card", { hasText: /^Lost/ });
  await card.getByRole("row", { name: /^rover-3 ?retired [1-3]$/ }).waitFor();
  await sees(page, "no other copy", "lost");
  assert.equal(await page.getByText("Every known pack").count(), 0);
  await follow(page, "Fleet");
  await page.getByRole("row", { name: /^rover-3.* packs? lost/ }).waitFor();
  await follow(page, "Plans");
  await page.locator(".tile.alert", { hasText: /^Lost/ }).waitFor();
  await follow(page, "sol");
  await page.getByRole("row", { name: /^t\/1 ?lost local/ }).waitFor();
  await follow(page, "t/1");
  await sees(page, "The last known copy went with rover-3", "lost-task");
  await sees(page, "t/1 had a result, which was lost with rover-3 (retired)");
  assert.equal(await page.getByRole("button", { name: "Fetch" }).count(), 0);
});

browserTest("a plan shows who has its local results", async (rig) => {
  const { page } = await afterLoss(rig);
  await follow(page, "Plans");
  await follow(page, "sol");
  await page.locator(".list.long li", { hasText: /^rover-3.*away2$/ }).waitFor();
  await sees(page, "2 results must still be accepted", "local-on");
  assert.equal(await page.getByText("No task is waiting").count(), 0);
});

browserTest("a cancel counts its marks apart, and a retry undoes them", async (rig) => {
  const [home, [{ address }]] = await fleet(rig, 3, 1);
  const { corvid, ask } = shell(rig, home);
  const waiting = { name: "b/{1..4}", inputs: ["raw/go"] };
  corvid("submit", planFile(rig, { name: "a/{1..6}", near: "rover-1" }, waiting));
  await until("six local results", () => ask("status", "sol").counts.local === 6);
  const marked = () => ask("tasks", "sol").filter((task) => task.cancelled).length;
  const page = await rig.open(address);
  await follow(page, "sol");
  await order(page, "Cancel plan", "Cancel 4 tasks and mark 6");
  await sees(page, /The order for 4 tasks .* It also marks 6 tasks/);
  await page.getByRole("row", { name: /^a\/1 ?cancelled local/ }).waitFor();
  await sees(page, "6 marked as cancelled", "marks");

  await follow(page, "a/1");
  await order(page, "Retry task", "Retry 0 tasks and unmark 1");
  await sees(page, "It also unmarks 1 task");
  assert.equal(marked(), 9);
  await follow(page, "Back to its plan");
  await order(page, "Retry plan", "Retry 4 tasks and unmark 5");
  await sees(page, /The order for 4 tasks .* It also unmarks 5 tasks/);
  assert.equal(marked(), 0);

  corvid("cancel", "sol", "--prefix", "a/");
  await order(page, "Retry plan", "Retry 0 tasks and unmark 6");
  await until("the retry", () => marked() === 0);
});

browserTest("a holder that is heard through others is not marked as away", async (rig) => {
  const folders = await rig.init(rovers(4), ["rover-1", "rover-2", "rover-3"]);
  for (const [folder, peer] of [
    [folders[0], /^rover-3 = .*\n/m],
    [folders[2], /^rover-1 = .*\n/m],
  ])
    writeFileSync(folder, readFileSync(folder, "utf8").replace(peer, ""));
  const nodes = [];
  for (const folder of folders) nodes.push(await rig.node(folder));
  const block = { name: "t/{r}", each: { r: "3..4" }, inputs: ["raw/{r}"], near: "rover-{r}" };
  rig.corvid("submit", planFile(rig, block), "--node", folders[0]);
  const page = await rig.open(nodes[0].address);
  await follow(page, "sol");
  const holder = (text) => page.locator(".list.long li", { hasText: text });
  await holder(/^rover-4never heardaway/).waitFor();
  await holder(/^rover-3heard.*through others/).waitFor();
  assert.equal(
    await holder(/^rover-3/)
      .getByText("away")
      .count(),
    0,
  );
});

browserTest("the list of plans tells namesakes apart, and which will miss", async (rig) => {
  const [home, [{ address }]] = await fleet(rig, 3, 3);
  const submit = (block) =>
    JSON.parse(rig.corvid("submit", planFile(rig, block), "--node", home, "--json")).plan;
  const heavy = submit({ name: "a/{1..130}", inputs: ["raw/none"], runtime: "1h" });
  const light = submit({ name: "b", priority: 9 });
  const page = await rig.open(address);
  const row = (id) => page.getByRole("row", { name: new RegExp(`${id}, submitted .* on rover-1`) });
  await row(heavy)
    .getByText(/^about 1\d\d will miss$/)
    .waitFor();
  await row(light).getByText("all accepted").waitFor();
  await sees(page, "All plans", "namesakes");
  assert.equal(await page.getByText("will miss").count(), 1);
});

browserTest("a task on a busy node in contact says so", async (rig) => {
  const [home, nodes] = await fleet(rig, 2, 2);
  const { corvid } = shell(rig, home);
  const block = { name: "t/{1..3}", nodes: ["rover-2"], near: "rover-2", runtime: "8h" };
  corvid("submit", planFile(rig, block));
  const onHolder = shell(rig, home.replace("rover-1", "rover-2"));
  await until("the plan", () => onHolder.ask("status").length);
  await until("a queue", () => onHolder.ask("nodes")[1].queue >= 2);
  assert.match(corvid("why", "t/3", "--stale"), /ask its holder|waits for a free slot/);
  // A new contact brings the holder's load at once.
  await kill(nodes[0]);
  const page = await rig.open((await rig.node(home)).address);
  await visit(page, "t/3");
  await sees(page, "its holder is busy in its 1 slot, so it runs there or waits for a free slot");
});

browserTest("a refused plan names the line, or the format", async (rig) => {
  const [home, [{ address }]] = await fleet(rig, 1, 1);
  rig.corvid("submit", planFile(rig, { name: "taken/2" }), "--node", home);
  const page = await rig.open(address);
  await follow(page, "Submit");
  const rows = ["free", "taken/2"].map((name) => `${name},k,1s,1 kB,1h`);
  await page.getByLabel("Or paste it").fill(`name,${Object.keys(ESTIMATES)}\n${rows.join("\n")}`);
  await page.getByRole("button", { name: "Check" }).click();
  await sees(page, "this looks like a spreadsheet");
  await page.getByLabel("Format").selectOption("csv");
  await page.getByLabel("Name of the plan").fill("next");
  await page.getByRole("button", { name: "Check" }).click();
  await sees(page, /^next.csv:3: name: plan sol .* already makes taken\/2/);

  const keys = Object.entries(ESTIMATES).map(([key, value]) => `${key} = "${value}"\n`);
  const blocks = ["free", "taken/{1..3}"].map(
    (name) => `[[tasks]]\nname = "${name}"\n${keys.join("")}`,
  );
  await page.getByLabel("Or paste it").fill(`name = "next"\n${blocks.join("")}`);
  await page.getByLabel("Format").selectOption("toml");
  await page.getByRole("button", { name: "Submit" }).click();
  await sees(page, /^plan.toml:9: name: plan sol .* already makes taken\/2/);
});

browserTest("a task that failed often shows its latest logs, and offers the rest", async (rig) => {
  const [home, [{ address }]] = await fleet(rig, 3, 3);
  const { corvid, ask } = shell(rig, home);
  corvid("submit", planFile(rig, { name: "bad", kind: "broken" }));
  const runs = () => ask("logs", "bad").map(({ run }) => run);
  const failsAfter = (earlier) =>
    until("a failure", () => ask("status", "sol").counts.failed && runs().length > earlier.length);
  let earlier = [];
  await failsAfter(earlier);
  while (runs().length <= 8) {
    earlier = runs();
    corvid("retry", "sol");
    await failsAfter(earlier);
  }
  const latest = runs().filter((run) => !earlier.includes(run));
  const page = await rig.open(address);
  await visit(page, "bad");
  await sees(page, `the latest 8 of ${runs().length} failed runs`);
  const logs = page.locator(".card", { hasText: "Log of a failed run" });
  const shown = (await logs.locator("header .note").allTextContents()).map(
    (it) => it.split(", run ")[1],
  );
  assert.deepEqual(shown.slice(0, latest.length).sort(), latest.sort());
  await follow(page, "Show all");
  await logs.nth(runs().length - 1).waitFor();
});

browserTest("a receipt covers no row, and goes with its page", async (rig) => {
  const [home, [{ address }]] = await fleet(rig, 1, 1);
  rig.corvid("submit", planFile(rig, { name: "t/{1..50}", inputs: ["raw/go"] }), "--node", home);
  const page = await rig.open(address);
  await follow(page, "sol");
  await order(page, "Cancel plan", "Cancel 50 tasks");
  await sees(page, "is stored here", "order-receipt");
  const receipt = await page.locator("#status p").boundingBox();
  assert.ok(
    receipt.y >= 0 && receipt.y + receipt.height <= (await page.locator("main").boundingBox()).y,
  );
  await follow(page, "Fleet");
  await sees(page, "1 node");
  assert.equal(await page.getByText("is stored here").count(), 0);
});

browserTest("a fetch's receipt goes when the data has come, which is kept here", async (rig) => {
  const [home, [{ address }]] = await fleet(rig, 1, 1);
  rig.corvid("submit", planFile(rig, { name: "t", inputs: ["raw/1"] }), "--node", home);
  const page = await rig.open(address);
  await visit(page, "raw/1");
  await page.getByRole("button", { name: "Fetch" }).click();
  await sees(page, "Asked for");
  rig.corvid("put", "raw/1", rig.file("data", "pixels"), "--node", home);
  await sees(page, "pixels");
  assert.equal(await page.getByText("Asked for").count(), 0);
});

browserTest("data that is only here says so", async (rig) => {
  const [home] = await rig.init(rovers(2), ["rover-1"]);
  const { address } = await rig.node(home);
  rig.corvid("put", "raw/1", rig.file("data", "pixels"), "--node", home);
  const page = await rig.open(address);
  await visit(page, "raw/1");
  await sees(page, "pixels");
  assert.match(await page.locator("dl").textContent(), /Kept by(this node only|rover-1)/);
});

browserTest("an absent rover's old report does not hide its tasks", async (rig) => {
  const [home, nodes] = await fleet(rig, 3, 3);
  const { corvid, ask } = shell(rig, home);
  await until("a report", () => ask("nodes")[2].queue === 0);
  corvid("submit", planFile(rig, { name: "t/{1..7}", inputs: ["raw/go"], near: "rover-3" }));
  await until("the queue", () => ask("nodes")[2].queue === 7);
  await kill(nodes[2]);
  await kill(nodes[0]);
  const page = await rig.open((await rig.node(home)).address);
  await follow(page, "Fleet");
  await page
    .getByRole("row", { name: /^rover-3/ })
    .getByRole("cell", { name: /^(. but holds )?7$/ })
    .waitFor();
});

browserTest("a task that waits behind another plan's failure is listed as stuck", async (rig) => {
  const [node, [{ address }]] = await fleet(rig, 3, 3);
  const { corvid } = shell(rig, node);
  corvid("submit", planFile(rig, { name: "mesh", kind: "broken" }));
  const tasks = [{ ...ESTIMATES, name: "map", inputs: ["mesh"] }];
  corvid("submit", rig.file("next.json", JSON.stringify({ name: "next", tasks })));
  const page = await rig.open(address);
  await follow(page, "next");
  await page.getByRole("row", { name: /^map stuck/ }).waitFor();
});

browserTest("a faulty node is named on the first page and in the fleet", async (rig) => {
  const [folder, nodes] = await fleet(rig, 3, 2);
  shell(rig, folder).corvid("distrust", "rover-2");
  const page = await rig.open(nodes[0].address);
  await page.locator(".tile.alert", { hasText: /^Faulty.*rover-2/ }).click();
  await page.getByRole("row", { name: /^rover-2.*faulty/ }).waitFor();
  await sees(page, "rover-2 is distrusted by an operator", "faulty");
});
