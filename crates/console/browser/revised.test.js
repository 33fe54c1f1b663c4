// A revised plan's pages and orders, held against the command line. Every task that is looked at is
// accepted, cancelled or waits for an input that never comes, so nothing moves while it is compared.

import assert from "node:assert/strict";
import {
  ESTIMATES,
  browserTest,
  caughtUp,
  fleet,
  follow,
  order,
  sees,
  shell,
  until,
  visit,
} from "./rig.js";

async function planner(rig) {
  const [home, [{ address }]] = await fleet(rig, 3, 3);
  const { corvid, ask } = shell(rig, home);
  await caughtUp(corvid);
  const submit = (name, blocks, ...options) => {
    const tasks = blocks.map((block) => ({ ...ESTIMATES, ...block }));
    corvid("submit", rig.file("plan.json", JSON.stringify({ name, tasks })), ...options);
  };
  const counts = (plan) => {
    const status = ask("status", plan);
    return status.revisions?.progress.counts ?? status.counts;
  };
  const revise = (name, blocks) => submit(name, blocks, "--revises", name);
  return { corvid, ask, submit, revise, counts, address };
}

const waits = (name, ...args) => ({ name, args, inputs: ["raw/never"] });

/** Of `p`, three tasks are kept, four replaced, one dropped and one added. */
async function revised(rig) {
  const it = await planner(rig);
  it.submit("p", [waits("keep/{1..3}"), waits("mesh/{1..4}", "old"), waits("gone")]);
  it.revise("p", [waits("keep/{1..3}"), waits("mesh/{1..4}", "new"), waits("mesh/added")]);
  return it;
}

async function showsCounts(page, counts) {
  for (const state of ["accepted", "saved", "local", "waiting"])
    await page.locator(".tile", { hasText: new RegExp(`^${state}${counts[state]}\\D`) }).waitFor();
}

const taskCard = (page) => page.locator(".card", { hasText: /^Tasks/ });
const listed = (page) => taskCard(page).locator("tbody tr td:first-child a").allTextContents();

browserTest("orders on a revised plan do what they say", async (rig) => {
  const { counts, address } = await revised(rig);
  const page = await rig.open(address);
  await follow(page, "p");
  await order(page, "Cancel plan", "Cancel 8 tasks");
  await sees(page, "The order for 8 tasks");
  assert.deepEqual([counts("p").cancelled, counts("p").waiting], [8, 0]);

  await page.getByLabel("Name starts with").fill("mesh/");
  await page.keyboard.press("Enter");
  await order(page, "Retry listed tasks", "Retry 5 tasks");
  await sees(page, "The order for 5 tasks");
  assert.deepEqual([counts("p").cancelled, counts("p").waiting], [3, 5]);
});

browserTest("a dry run and the dialog count what a cancel then stops", async (rig) => {
  const { corvid, ask, address } = await revised(rig);
  const { tasks, before, outlook } = ask("cancel", "p", "--prefix", "mesh/", "--dry-run");
  const stopped = outlook.limits.find(({ limit }) => limit === "stopped");
  assert.deepEqual([tasks, before.total.tasks, stopped?.tasks], [5, 8, 5]);
  const page = await rig.open(address);
  await follow(page, "p");
  await page.getByLabel("Name starts with").fill("mesh/");
  await page.keyboard.press("Enter");
  await page.getByRole("button", { name: "Cancel listed tasks…" }).click();
  await sees(page, "Cancel 5 tasks?");
  await sees(page, "Stopped 5 tasks");
  assert.equal(JSON.parse(corvid("cancel", "p", "--prefix", "mesh/", "--json")).tasks, 5);
});

browserTest("a cancel reaches what a revision replaced while its dialog was open", async (rig) => {
  const { revise, counts, address } = await revised(rig);
  const page = await rig.open(address);
  await follow(page, "p");
  await page.getByRole("button", { name: "Cancel plan…" }).click();
  await sees(page, "Cancel 8 tasks?");
  revise("p", [waits("keep/{1..3}", "too"), waits("mesh/{1..4}"), waits("mesh/added", "too")]);
  await page.getByRole("button", { name: "Cancel 8 tasks" }).click();
  await sees(page, "The order for 8 tasks");
  assert.equal(counts("p").cancelled, 8);
});

browserTest("an earlier revision's page orders only its tasks that stand", async (rig) => {
  const { corvid, revise, counts, address } = await revised(rig);
  revise("p", [waits("keep/{1..3}"), waits("mesh/{1..4}", "newer"), waits("mesh/added")]);
  corvid("cancel", "p");
  const page = await rig.open(address);
  await follow(page, "p@r1");
  await order(page, "Retry plan", "Retry 1 task");
  await sees(page, "The order for 1 task ");
  assert.deepEqual(await listed(page), ["mesh/added"]);
  assert.deepEqual([counts("p").cancelled, counts("p").waiting], [7, 1]);
});

browserTest(
  "a finished plan that is revised, and its reader, are no longer all accepted",
  async (rig) => {
    const { corvid, ask, submit, revise, counts, address } = await planner(rig);
    submit("p", [{ name: "keep/{1..3}" }, { name: "mesh/{1..5}" }]);
    submit("q", [
      { name: "map", inputs: ["mesh/1"] },
      { name: "other", inputs: ["keep/1"] },
    ]);
    for (const plan of ["p", "q"]) corvid("wait", plan);
    revise("p", [{ name: "keep/{1..3}" }, { ...waits("mesh/{1..5}"), deadline: "2s" }]);
    assert.deepEqual([counts("p").accepted, counts("p").waiting], [3, 5]);
    assert.deepEqual([counts("q").accepted, counts("q").waiting], [1, 1]);

    const page = await rig.open(address);
    await page
      .getByRole("row", { name: /^p 3 accepted, 5 waiting .* late about 5 will miss/ })
      .waitFor();
    await page.getByRole("row", { name: /^q 1 accepted, 1 waiting / }).waitFor();
    await page.locator(".tile", { hasText: /^Accepted4of 10 tasks/ }).waitFor();
    assert.match(corvid("status"), /^p +\w+ +8 .* 3 accepted, 5 waiting$/m);
    for (const [plan, tasks] of [
      ["p", 8],
      ["q", 2],
    ]) {
      await follow(page, plan);
      await sees(page, `${tasks} tasks as revised`, `revised-${plan}`);
      await showsCounts(page, counts(plan));
      await sees(page, new RegExp(`Expected: \\d of ${tasks} tasks on time`));
      assert.equal(await page.getByText("all accepted").count(), 0);
      const latest = ask("tasks", plan).map(({ name }) => ask("why", name).successors[0] ?? name);
      assert.deepEqual((await listed(page)).sort(), latest.sort());
      await follow(page, "Plans");
      await sees(page, "All plans");
    }
  },
);

browserTest("a replaced task or result says so, and takes no order", async (rig) => {
  const { corvid, submit, revise, address } = await planner(rig);
  submit("p", [{ name: "done" }, waits("open"), waits("gone"), waits("kept")]);
  await until("a result", () => /^done +accepted/m.test(corvid("tasks", "p")));
  revise("p", [waits("done"), waits("open", "new"), waits("kept")]);
  const page = await rig.open(address);
  for (const name of ["done", "open", "gone"]) {
    await visit(page, name);
    await page.getByRole("heading", { name, exact: true }).waitFor();
    const card = page.locator(".card", { hasText: /^TaskState/ });
    await card.locator(".badge", { hasText: name === "gone" ? "dropped" : "replaced" }).waitFor();
    assert.equal(await page.getByTitle(/retried/).count(), 0);
    assert.equal(await page.getByRole("button", { name: /Retry|Cancel/ }).count(), 0);
    assert.match(corvid("tasks", "p"), new RegExp(`^${name} .*replaced`, "m"));
  }
  assert.doesNotMatch(corvid("tasks", "p"), /^kept .*replaced/m);
});

browserTest("the pages of a revised plan have each task that stands once", async (rig) => {
  const { submit, revise, address } = await planner(rig);
  const blocks = (b, c) => [waits("a/{1..40}"), waits("b/{1..40}", b), waits("c/{1..40}", c)];
  submit("p", blocks("old", "old"));
  revise("p", blocks("new", "old"));
  revise("p", blocks("new", "new"));
  const page = await rig.open(address);
  await follow(page, "p");
  await taskCard(page).waitFor();
  const names = await listed(page);
  for (const _ of [2, 3]) {
    await follow(page, "Next page");
    await page
      .getByRole("link", { name: names.at(-1), exact: true })
      .waitFor({ state: "detached" });
    names.push(...(await listed(page)));
  }
  assert.deepEqual([names.length, new Set(names).size], [120, 120]);
  assert.equal(names.filter((name) => /^[bc]\/\d+@/.test(name)).length, 80);
});

browserTest(
  "a twice revised plan's outlook has each task once, and its parts compete",
  async (rig) => {
    const { ask, submit, revise, address } = await planner(rig);
    const blocks = (first, rest) =>
      [waits("a/{1..100}"), waits("b/1", first), waits("b/{2..1900}", rest)].map((block) => ({
        ...block,
        runtime: "30m",
      }));
    submit("p", blocks("old", "old"));
    revise("p", blocks("new", "new"));
    revise("p", blocks("newer", "new"));
    const page = await rig.open(address);
    await follow(page, "p");
    await sees(page, /Expected: \d+ of 2,000 tasks on time/);
    // Three slots run at most 54 of these in nine hours.
    const { total } = ask("amend", "p", "--prefix", "b/", "--priority", "9", "--dry-run").outlook;
    assert.ok(total.on_time <= 54 + 1, `${total.on_time} on time`);
  },
);
