import { browserTest, follow, planFile, rovers, sees } from "./rig.js";

const DESKS = `[[node]]\nname = "desk-{1..2}"\nrole = "lander"\nstorage = "1 GB"\nslots = 0\n`;

browserTest("an outlook that cannot be told is not shown as a miss", async (rig) => {
  const [home, other] = await rig.init(DESKS + rovers(2), ["desk-1", "desk-2"]);
  const { address } = await rig.node(home);
  await rig.node(other);
  rig.corvid("submit", planFile(rig, { name: "a/{1..3}" }), "--node", home);
  const page = await rig.open(address);
  await sees(page, "cannot tell of 3");
  await follow(page, "sol");
  await sees(page, "Cannot tell of 3 tasks: the forecast does not say", "cannot-tell");
});
