# The feed announced a result that no read would give

**Found by** a tester that is a model, with [a script](../../tests/bugs/feed-announces-result-behind-unread-plan/README).

**How it showed.** A rover had a result, a withdrawal upstream of it, and only a part of the upstream plan's file. A read was held, but the feed called the result final and not withdrawn.

**Cause.** Only reads asked `unread_plan_behind`.

**Fix.** The feed leaves such an event out, and adds it again at its end once that plan is no longer awaited. It then has its true marks. Holding the whole feed at that event would have held up sound results.
Not announcing it in the core would have hidden it from readers with `stale`.

**Test.** CI runs the script, which fails without the fix.

**What is left.** `ls` and `why` call such a result plainly accepted. Its ten minutes begin before its event.
