# A first screen, a road map and a bell

A model tried 0.6.0 as a resident and as a dispatcher would. A walk-up page was blank for 22 s at 600 kbit/s, the plot had no roads, and a desk's answer was silent in a pocket.

## The first screen

At 600 kbit/s, 2 s is 150 kB with no round trips. The page's one bundle was 75 kB packed, its translations 57 and the engine about 1,500.

| option | bytes before the form | outcome |
| --- | --- | --- |
| Show the app's own views before the engine has started | 141 kB in Spanish | Not built. It leaves no time for round trips, and every view asks the engine for its status |
| Seal a call in JavaScript | A second copy of the protocol | Not built. The call would also have no identity to hear its answer |
| A script of its own, with only its own translations | 11 kB, and 9 for the page and its style | Chosen. It showed an alert, 20 notices and the form in 1.3 to 1.9 s, at a load of 165 |

The call still leaves only after 22 s, as before, but she types during that time. Loading screens on demand took the app's bundle from 75 kB to 60, which is 0.2 s of those 22. Its worth is that new screens no longer add to the wait.

What went wrong:

- The first screen's copy of the date formats brought in a second copy of the router. The two fought over the history, and a new contact's conversation closed as it opened. The bundler now refuses that.
- Fourteen scripts took the page's first `<form>` for the one that makes an identity, and one its first field for a name. Other people's scripts may too, so the page changed and they did not.
- Left to itself, rolldown cut the app into 24 small files, as a module awaits its language at the top level. It needs a named group for all that the entry imports.
- Chrome never fetches a failed module again. A screen is retried under a new address, which can't reach a file that two screens share.

A gateway works out which alerts are in force for the first screen, with the same rulings as an app. The page believes it unchecked, as it does the code that comes from the same gateway.

## The road map

The plot already handled thousands of calls, and the watch is an SVG that is patched every 2 s. MapLibre or Leaflet would have meant writing both again, and MapLibre needs WebGL and font files. `protomaps-leaflet` can draw one view on a plain canvas, so both keep their code and get a picture beneath it.

The plan's grid is not Mercator, so each view is centred on its own latitude and longitude, worked out on the ellipsoid. A sphere would be 0.3% out, which is a street at 30 km. The test zooms to half a metre a pixel, and finds the caller's street within 7 m.

The demo's examples are on by default, so the browser tests that need an empty desk give `--bare`.

## The bell

| question | options | choice |
| --- | --- | --- |
| How a gateway knows whose topic it is | A token under the gossip key needs no storage, but any captured node could make anyone's. A signature doesn't fit in ntfy's 64 letters | The app tells each gateway a hash of a random secret |
| What a ring is | A stored event, as in ntfy, needs a log, and rings for mail that she has since read | A function of what waits now, with an id from its causes |
| How a gateway finds waiting mail | A hook in custody sees no bundle that was there before a restart. The index has no order by mailbox | A look through the index, at most each second and for a hundredth of the time, while anyone listens |

The topic names its language, so a gateway that has never met its owner still rings for an alert in her words.

The first link had the address by which the engine had attached, which in the test was the gateway's address for links. A walk-up page now gives its own, which gateways share. No phone was tried.
