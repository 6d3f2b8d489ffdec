# A cancelled alert still stood in a notification or an old tab

Found by the tester `phones`, a model.

**How it showed.** If the page had the focus when the cancellation came, the alert's notification stayed. A tab that another had taken over went on showing the alert as in force.

**Cause.** A page with the focus made no notification, so none took the old one's place. A stopped tab kept what it had drawn.

**Fix.** A revision always replaces the notification. A tab that is taken over hides its alerts.

**Test.** `browser/alerts.test.js` for the notification, and `phones/mishaps.test.js` for the tab.
