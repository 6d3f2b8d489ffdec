# A late answer brought a member back into a part of her group

In fault seed 102101145 a member asked another for what her list lacked, and left the group before the answer came. The answer showed that someone had added her anew, so her app took it for an invitation. But it held only what she had lacked. She then had a group with no name, and a post would have missed any member whom the answer left out, until the next repair.

One word had served for both a part of a list and the whole. The whole now has a word of its own, and only that or an invitation brings anyone in. A missing name would not have told the two apart, as a part has the name whenever that has changed.
