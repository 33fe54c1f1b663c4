# Four reasons for "no sound term after the calm"

Five mailed seeds gave this one message. The first guess was a single cause, the scopes of a large fleet, but none of the four that were traced has scopes.
Printing each node's terms whenever they changed told them apart at once. No promise was broken: all three faults are in the guesses of `acceptance/seating`.

## 3001100003: each waited for the other to propose

Twenty attempts had failed in a storm, and then twelve hours of perfect links brought no other. The turn to propose passed on after every fourth attempt, but only if a
party was heard by letter. Each node judges that for itself, and of a destroyed party it never changes its mind. So the proposer can leave the turn to a node that leaves it to the proposer,
and nothing is accepted again. That much was read from the code, and the seed passes with the fix.

**Fix.** The turn follows from the terms alone. A fleet without letters now also changes its proposer after four failures in a row, which can cost one attempt.
A time limit on giving way was not built, since a proposer that often restarts would never reach it.

## 3001100542: a far witness was seated and dropped by turns

The witness was five hops of 24 minutes away. Its news read as 100 to 120 minutes old whenever it came, and a node is absent after 120. The term changed eight times in ten quiet hours.

**Fix.** A node that is heard by letter joins a term only if its news would do for another hour. A member stays for as long as before.

## 3001100765 and 3001200029: a destroyed member kept its seat

A spare seat [goes to no node](restarts-and-letters.md) that is heard by letter and has ever restarted. The only spare was such a node, so the destroyed one made up the four, and the panel could not have borne another loss.

**Fix.** A seat that would go to an overdue node goes to any present one first. The second seed was not traced, and passes with this.

## 3001100614, open: the check asks for news faster than light

A lander's plan had its `start` 707 seconds before the calm's end. Once it was done, the team took its seats back, as it should. The one node that lacked the new term was 1,440 light-seconds away.

The check was left as it is. To pass this seed, it would have to give a node the light time from the term's opening. That alone would also have passed 3001100542, so it
needs a bound on the changes of term in a calm too. The seed fails or passes with small changes in its course, so it has no test. Any seed can fail so,
if its message shows sound seats that only the far nodes lack. But [terms that never settle](seeds-that-still-fail.md#two-sides-outbid-each-others-terms) give that message too.
