# Cut from app.md

These reasons and details left [the page](../../docs/app.md), or were reworded there, when it was shortened for 0.8. They stand under their old headings, and are not kept up to date.

## What the app shows

A new recovery key is announced once it has taken effect, also after a reload.
Relays cannot tell an invite link that has ended from one that has yet to commit, so the page of such a link names both causes and tries again every 10 s. A join that was begun in an outage is tried from any page, until its refusal is dismissed.
A browser that signs out while it is online adds “(signed out)” to its name in the list of devices.
A revoked browser says so, and offers the copies that it has for download.

The app shows that it is restoring, also once History is closed, and a failure stays until the user dismisses it.
Whoever has deleted something can still undo that, and gets back whatever the restore has not brought.

A refusal stays until the user dismisses it, the same change goes through, or the user leaves or deletes the board.

Browsers offer passkeys only to a site with a name, such as `localhost`.

Restoring one first keeps the board as the version “Before restoring”, and is given up if the connection is lost meanwhile.

**Leaves a board whose last change is not on the disk, whose image is still going up, or that is being restored.** Keeps the board open until that is done, and offers to leave anyway. The browser asks before the tab closes.

**Signs out, starts again or clears a copy.** Names each board that was deleted, was never saved or has refused work, since nobody else may have that.

## Whom the app contacts

Its fonts come from the site, and it does not run a web page that is embedded in a drawing or fetch an image that is only an address.
A content security policy in `web/app/index.html` makes the browser refuse any script, style, font, image, frame or request from elsewhere.
The policy allows WebSockets to any host, because the relays' addresses come from their signed maps and can change. Only the device's worker opens sockets. A link that the user clicks opens in a new tab.

A content security policy in `web/app/index.html` enforces that, but allows WebSockets to any host, because the relays' addresses can change.

## Spaces

A detached board is under **Your boards** for the space's members, and its old copy leads there. Work that has crossed a purge is listed as “A purged board” until its author clears it, and can be downloaded.
