import assert from "node:assert/strict";
import { ESTIMATES, browserTest, follow, rovers, sees, until } from "./rig.js";

/**
 * Three rovers, with a plan of tasks that wait for each name, and the console on the first plan. Each
 * plan is submitted on a rover that is alone, so two can make one name.
 */
async function waiting(rig, plans) {
  const folders = await rig.init(rovers(3), ["rover-1", "rover-2", "rover-3"]);
  for (const [place, [name, names]] of Object.entries(plans).entries()) {
    const { child } = await rig.node(folders[place]);
    const tasks = names.map((name) => ({ ...ESTIMATES, name, inputs: ["raw/go"] }));
    const plan = rig.file("plan.json", JSON.stringify({ name, tasks }));
    rig.corvid("submit", plan, "--node", folders[place]);
    child.kill("SIGINT");
    await child.ended;
  }
  const nodes = [];
  for (const folder of folders) nodes.push(await rig.node(folder));
  const corvid = (...args) => rig.corvid(...args, "--node", folders[0]);
  const page = await rig.open(nodes[0].address);
  await follow(page, Object.keys(plans)[0]);
  await sees(page, "in contact with 2 nodes");
  const ask = (...args) => JSON.parse(corvid(...args, "--stale", "--json")).answer;
  const cancelled = (plan) => ask("status", plan).counts.cancelled;
  return { page, corvid, cancelled, dialog: page.getByRole("dialog") };
}

browserTest("a cancel is for the tasks that it counted", async (rig) => {
  const names = ["a/1", "b/{1,2}", "c/1", "b/3", "d/1"];
  const { page, corvid, cancelled, dialog } = await waiting(rig, { sol: names });
  corvid("cancel", "sol", "--prefix", "b/");
  await page.getByRole("button", { name: "Cancel plan…" }).click();
  await sees(page, "Cancel 3 tasks?");
  corvid("retry", "sol");
  await dialog.getByRole("button", { name: "Cancel 3 tasks" }).click();
  await sees(page, "The order for 3 tasks is stored");
  assert.equal(cancelled("sol"), 3);
});

browserTest("a retry is for the tasks that it counted", async (rig) => {
  const { page, corvid, cancelled, dialog } = await waiting(rig, { sol: ["a/{1,2}", "b/{1..7}"] });
  corvid("cancel", "sol", "--prefix", "a/");
  await page.getByRole("button", { name: "Retry plan…" }).click();
  await sees(page, "Retry 2 tasks?");
  corvid("cancel", "sol", "--prefix", "b/");
  await dialog.getByRole("button", { name: "Retry 2 tasks" }).click();
  await sees(page, "The order for 2 tasks is stored");
  assert.equal(cancelled("sol"), 7);
});

browserTest("Enter gives an amendment, as one order", async (rig) => {
  const { page, dialog } = await waiting(rig, { sol: ["a/{1,2}"] });
  let orders = 0;
  page.on("request", (it) => (orders += new URL(it.url()).pathname.endsWith("/orders")));
  await page.getByRole("button", { name: "Amend plan…" }).click();
  await dialog.getByLabel("Deadline").fill("20");
  await dialog.getByLabel("Priority").fill("8");
  await page.keyboard.press("Enter");
  await sees(page, "The amendment of 2 tasks is stored");
  assert.equal(orders, 1);
});

browserTest("an amendment takes no figure but the one that was typed", async (rig) => {
  const { page, dialog } = await waiting(rig, { sol: ["a/{1,2}"] });
  await page.getByRole("button", { name: "Amend plan…" }).click();
  for (const [label, typed, isTaken] of [
    ["Deadline", "90m", false],
    ["Deadline", "1,5", false],
    ["Deadline", "1.5", true],
    ["Priority", "0,5", false],
    ["Priority", "5", true],
  ]) {
    await dialog.getByLabel(label).clear();
    await dialog.getByLabel(label).pressSequentially(typed);
    assert.equal(await dialog.getByRole("button", { name: "Amend" }).isEnabled(), isTaken, typed);
    if (!isTaken) await sees(page, "Give the");
  }
  const order = page.waitForRequest((it) => new URL(it.url()).pathname.endsWith("/orders"));
  await page.keyboard.press("Enter");
  assert.deepEqual((await order).postDataJSON().action, {
    amend: { deadline_s: 5400, priority: 5 },
  });
});

browserTest("an order is for the filter that is typed, before its rows have come", async (rig) => {
  const { page, cancelled, dialog } = await waiting(rig, { sol: ["a/{1,2}", "b/{1..7}"] });
  await page.getByLabel("Name starts with").fill("a/");
  await page.keyboard.press("Enter");
  const cancel = page.getByRole("button", { name: "Cancel listed tasks…" });
  await cancel.waitFor();
  await page.route(/\/tasks\?.*prefix=b/, () => {});
  await page.getByLabel("Name starts with").fill("b/");
  await cancel.click();
  await dialog.getByRole("button", { name: /^Cancel \d/ }).click();
  await until("the order", () => cancelled("sol"));
  assert.equal(cancelled("sol"), 7);
});

browserTest("a task of two plans is cancelled in the plan that it was opened from", async (rig) => {
  const plans = { one: ["map/1", "a"], two: ["map/1", "b"] };
  const { page, corvid, cancelled, dialog } = await waiting(rig, plans);
  for (const [plan, other] of [Object.keys(plans), Object.keys(plans).reverse()]) {
    await follow(page, "Plans");
    await follow(page, plan);
    await follow(page, "map/1");
    await page.getByRole("button", { name: /task…$/ }).click();
    await dialog.getByRole("button", { name: /1 task$/ }).click();
    await sees(page, "is stored here");
    assert.deepEqual([cancelled(plan), cancelled(other)], [1, 0]);
    await page.getByRole("button", { name: "Dismiss" }).click();
    corvid("retry", plan);
  }
});

browserTest("a failed task's page does not show another plan's bytes", async (rig) => {
  const folders = await rig.init(rovers(2), ["rover-1", "rover-2"]);
  for (const [place, [name, kind]] of Object.entries({ good: "k", bad: "broken" }).entries()) {
    const { child } = await rig.node(folders[place]);
    const plan = { name, tasks: [{ ...ESTIMATES, name: "map", kind }] };
    rig.corvid("submit", rig.file("plan.json", JSON.stringify(plan)), "--node", folders[place]);
    child.kill("SIGINT");
    await child.ended;
  }
  const { address } = await rig.node(folders[0]);
  await rig.node(folders[1]);
  const page = await rig.open(address);
  await follow(page, "good");
  await follow(page, "map");
  await page.getByRole("button", { name: "Download" }).waitFor();
  await follow(page, "Plans");
  await sees(page, "1 failed");
  await follow(page, "bad");
  await follow(page, "map");
  await page.getByRole("button", { name: "Retry task…" }).waitFor();
  assert.equal(await page.getByRole("button", { name: "Download" }).count(), 0);
  await sees(page, "No result is known");
});
