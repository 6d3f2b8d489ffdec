# With no fault, a dispatcher's newest reply stands above a colleague's older ones at every desk

**Found by** a tester, which is a model, on real processes. These are its notes.

- Class: WRONG.
- Promise: C10, C14; BUGS.md: "Everyone sees each reply once, in its place". The same cause as `restored_desks_reply_stands_above_older`, in plain use.
- Trigger: a dispatcher whose app was closed during two or more of a colleague's replies answers with `harbor app send`. The gateway is up, and all clocks are right.
- Steps: Maria and Tom have a call. Tom closes his app. Maria replies three times, 3 s apart. Tom sends "No boat is coming: walk out".
- Effect: both desks read "How many are you?", "No boat is coming: walk out", "Go upstairs", "A boat is on its way". The caller reads the true order, so the desks believe that she last heard the opposite of what she did.
- Cause (read): `rank` (client/calls/replying.rs:31) is one above the replies that this app knows, and `Reply` sorts by rank before its date (wire/call.rs).
- Repeats: 4 of 4 on 867559bb; the control passes. In part a regression: in 0.5.0 Maria has the right order, and only Tom's own is wrong.

**It is open,** and no fix has been tried. Its script is expected to fail.
