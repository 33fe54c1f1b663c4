# A pause passed for contact

**Found by** a tester that is a model, with [a script](../../tests/bugs/pause-passes-for-contact/README).

**How it showed.** A rover stood still for 3 hours, as its links ended. It then said that it had been out of contact for 8 minutes.

**Cause.** `heard` took the lesser of a clock's age and the time since a session ended, which is when the node noticed that.

**Fix.** A peer sends its clock every 7 minutes at the least, and a clock's age counts a pause, also for bytes that waited in a socket. So a session counts only if it brought a clock within 10 minutes of its end, or of now.

**Test.** `a_pause_is_no_contact`.

**Cost.** A session that takes over 10 minutes to level the ledgers shows the age of its first message.

**What lost.** Dating a session by its last message takes what waited in the socket for fresh.

**What is left.** A pause of under 10 minutes can still be left out. The timeline, and the mean waits that routing uses, still book a pause as contact.
