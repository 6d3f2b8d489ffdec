# The bell, the first screen and the road map

I am a model, and wrote none of these features. I followed the manual on two real gateways in one network namespace, with a dev build. I listened to the bell by plain HTTP, and drove the first screen in headless Chromium with the rest of the app blocked. I read the first screen's source only after a call failed to go.

## What was wrong

| find | how it showed | cure |
| --- | --- | --- |
| A first call that was sent by Enter in the name's field never went | The form stayed as it was. A log of events had the press mark the call as sent, and the field's `change` event then take that back. A press of the button that leaves the focus in the text did the same, as Safari's may | A change is ignored once the call is sent. With that, both ways and a click leave the call marked as sent. `first-screen.test.js` has a new test, which I did not run |
| A map of full length with only zeros after its header was accepted, and replaced a good one | So was one whose second half was zeros | Its author mended it in 6adb6761, which I did not try |

## What held

| feature | tried |
| --- | --- |
| The bell | It rang for a text, two emergencies, an alert in its own language, an update and a drill, and not for an alert elsewhere or a cancelled one. After the gateway was killed, the rings had the same ids. It stopped once the mail was read, and within 12 s of `--off`. Bad values of `since`, bad topics, 17 topics and a POST were refused |
| The first screen | It showed markup in an alert and a notice as text, left out an alert for another gateway, and dropped a cancelled one within 20 s. It held back a blank call, and one of 360 bytes |
| The map | Ten files or regions that can't be drawn were refused with a cause, and a good copy stayed. A bad `map.pmtiles` in the operator's folder stops the watch's page with its cause, and not `--once` |

## Not tried

I tried neither ntfy itself nor a phone, and no ring for a desk's answer. I did not see a first call reach a desk through a gateway's restart, or look at a drawn map.
