# A start took time by the square of its plans

**Found by** a tester that is a model, with [a script](../../tests/bugs/start-is-quadratic-in-plans/README). eb0dca3f caused it, and 9623824b made each step dearer.

**Cause.** For each plan that it took up, `unread_rival` went through all that had no definition yet. At a start those are all the later ones.

**Fix.** A rival has the same name, so it goes through the unread namesakes only. The rule of voting is the same.

**Test.** Only the script.

**Left,** by reading. It still goes through the plans in its panel's base, which has some only after a change of term.
