# Browser tests that failed now and then

**The problem.** Several runs of CI failed for one browser test that passed when it was run again.

## A press on a button that moves

A phone's notes come and go above its buttons. Playwright checks what is under the pointer as a press begins. If the button has moved, it cancels that press and makes another at once. Its listener comes after the page's, so the page had seen the cancelled click, and swallowed the next as the second half of a double tap.

| option | outcome |
| --- | --- |
| Press until the effect shows | One test did. It also passes if the page drops every first press |
| Let the page count only taps that hit a button | The guard is for a second tap on whatever has just come under the finger, so that would weaken it for people. Not built |
| Turn the driver's check off | The press would land on whatever had moved there. Not built |
| **Hide a cancelled press from the page, by a listener that comes before its scripts** | Chosen |

A button that is drawn anew elsewhere between the press and the release lost its press too, which `Screen.click` took for a success. `presses.test.js` plays four such cases, and the earlier driver fails three.

A model that read the change noted that it also presses again if the control has been replaced in its place by one that looks different. The page drops such a press on purpose, and whether a redraw falls within a press is luck, so failing on it would make any test fail now and then. An equal button in the same place gets no second press, and `redraw.test.js` and `redrawn_button_loses_take` hold a press down through a redraw.

## Finding the rest

Loops at a load of 100 to 570 on 32 cores found one failure in about 210 runs of a file, and a starved run of CI found two. A private copy of the tests then held each answer of the app back by up to 900 ms, at random and in order. That found six in about 100 runs.

| failure | cause | cure |
| --- | --- | --- |
| The plot was an image with no name | The page named it only once its calls had come | It has a name from the start |
| **Add** did nothing, in two tests | The name is required, and is filled in once the card has been read | Four tests now wait for "Card found" |
| A position never reached Cai, and a photo was offered to an old name | The test went on while the header still had the earlier conversation or name | Each waits for the header |
| A press waited for ever | `Screen.press` chose between the page and a dialog once, and that dialog then closed | It chooses at each look |
| The wrong conversation opened | Before Eli's row was drawn, "Eli" matched another's "Delivered" | Names are matched in their own case |
| Firefox reported an aborted request of a walk-up phone's store | A read's promise was left unhandled. A change that throws beside it gives the same words, but what threw in that run is not known | Every such promise is handled |
| Firefox reported that the app was open in another tab | The page dismisses a question that was open as it gave way, by `preventDefault` on its rejection. Firefox reports it all the same, as a bare page showed | Firefox's tests pass over that one sentence. Chromium's play the same stories, and still fail on it |

**A wrong guess.** The bell's test failed twice in that copy, with rings missing just after a gateway was killed. I took it for an answer that had rung before it was on the disk. In truth the copy's delay held the test's own WebSocket back until after it had closed.

Four more were found by reading, and had not been seen to fail. An app could be given a stopped node's port, a test read one dispatcher's list once another's was whole, and a walk over folders entered a running browser's profile. The scripts' rig also signalled a browser that had long ended, on a system that has only 32,768 process ids.

## What Firefox calls an error

The phones' tests pass over `“TypeError: Error in input stream”`, with those quotation marks. I suspected that it hid a download whose failure the page had not caught, so I cut one short in five ways. Firefox writes those words whenever a stream that feeds a `Response` breaks, caught or not. Each uncaught failure was also reported in other words, which still fail the test.
