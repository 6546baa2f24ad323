# Cut from app.md

These reasons and details left [the page](../../docs/app.md), or were reworded there, when it was shortened for 0.8. They stand under their old headings, and are not kept up to date.

## What the app shows

A new recovery key is announced once it has taken effect, also after a reload.
Relays cannot tell an invite link that has ended from one that has yet to commit, so the page of such a link names both causes and tries again every 10 s. A join that was begun in an outage is tried from any page, until its refusal is dismissed.
A browser that signs out while it is online adds “(signed out)” to its name in the list of devices.
A revoked browser says so, and offers the copies that it has for download.

The app shows that it is restoring, also once History is closed, and a failure stays until the user dismisses it.
Whoever has deleted something can still undo that, and gets back whatever the restore has not brought.

## Whom the app contacts

Its fonts come from the site, and it does not run a web page that is embedded in a drawing or fetch an image that is only an address.
A content security policy in `web/app/index.html` makes the browser refuse any script, style, font, image, frame or request from elsewhere.
The policy allows WebSockets to any host, because the relays' addresses come from their signed maps and can change. Only the device's worker opens sockets. A link that the user clicks opens in a new tab.
