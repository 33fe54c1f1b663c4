# A lost plan stopped every release

Found by a tester, a model that attacked custody.

**How it showed.** A large plan's header reached a lander, and its definition was destroyed with the rover. No release ever deleted anything again.

**Cause.** A keeper deletes nothing while it knows of a plan that it cannot read, and nothing ended that.

**Fix.** Such a plan holds releases back only while one of its homes is not gone: neither retired nor missed for the `silence`. Cancelling by header would have needed an operator, and a new order.

**Cost.** A home that is merely cut off still delays all releases, by up to 48 hours. One that returns after that may find its inputs deleted, like [a plan that nobody had heard of](k14-unheard-plan.md).

**Test.** `definitions::a_plan_that_was_lost_with_its_home_holds_no_release_back` in `crates/core`. It also checks that the release waits while the home lives.
