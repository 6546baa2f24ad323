// What the user reads, where the package speaks of groups, devices and tokens.

import type { Access, ErrorCode, Role } from 'tessellate-sync';

export const ROLES: Record<Role, string> = { viewer: 'Can view', editor: 'Can edit', admin: 'Admin' };

export type Noun = 'board' | 'space';

export const ONLY_HERE = 'Some of it is only on this device';

/** Relays cannot tell a link that has ended from one that its maker has yet to send. */
export const UNKNOWN_LINK = /invite link is unknown/;
export const HIGHER_LINK = /lower role than the link/;

const UPDATED = 'Tessellate has been updated. Close its other tabs, and reload while you are online.';

/** The first pattern that matches the package's message gives the wording. */
const explanations = (noun: Noun): [RegExp, string][] => [
  [
    /without an admin/,
    `A ${noun} needs an admin who is not its owner. Make someone else an admin first, or delete the ${noun}.`,
  ],
  [/owner cannot be removed/, 'Nobody can remove the owner or change its role.'],
  [/only the group's owner/, 'Only the owner can do that.'],
  [/board has been purged/, 'The board was purged.'],
  [/has yet to arrive whole/, 'A board that has left the space still has work that has not arrived there.'],
  [
    /versions that this user cannot take along/,
    'It has versions from before you joined. An admin who sees them can move it, or open them to you.',
  ],
  [/moved to a group of its own/, 'The board has left the space.'],
  [/brought back from the trash/, 'Someone brought a board back from the trash first, so it was not purged.'],
  [/yet to arrive whole/, 'A board that has left the space is still being copied, so nothing was purged.'],
  [
    /since the invite link was made/,
    'You have left or were removed since this link was made. Ask an admin for a new one.',
  ],
  [/knows of no such board/, 'The space has no such board.'],
  [
    /does not allow it|may read/,
    `Your role ${noun === 'space' ? 'in' : 'on'} this ${noun} does not allow that.`,
  ],
  [/is not a member/, `You are no longer a member of this ${noun}.`],
  [HIGHER_LINK, 'You are a member already, and a link cannot raise your role. Ask an admin to change it.'],
  [/already a member/, 'They are a member already.'],
  [/no such member/, 'That member or link is gone already.'],
  [/changed after this was asked/, `The ${noun} changed in the meantime, and this would have undone that.`],
  [/invite link has expired/, 'The link has expired.'],
  [
    UNKNOWN_LINK,
    'The relays do not know this link. If it is new, it may not have reached them yet. If not, it has expired or was ended.',
  ],
  [/group has been deleted/, `The ${noun} was deleted.`],
  [/no such version/, 'That version has been deleted.'],
  [/do not supply this version/, 'The relays in reach do not have that version. Try again later.'],
  [/refused the version/, 'The board has no room for another version. An admin can delete some.'],
  [/named versions at most/, 'The board has too many named versions. An admin can delete some.'],
  [/no version was made/, 'Too few relays are in reach, so no version was saved.'],
  [/only an admin may/, 'Only an admin can do that.'],
  [/lost before the restore/, 'The connection was lost, so nothing was restored.'],
  [/closed before the restore|connected provider can restore/, 'The board was closed before that was done.'],
  [/group's size/, `The ${noun} is full.`],
  [/away too long/, 'This browser was away too long to learn whether it happened.'],
  [/two histories/, 'The relays gave two different histories of this board, so it cannot be changed.'],
  [/has been revoked/, 'This browser was revoked from another of your devices.'],
  [
    /too many devices were linked/,
    'Add the device from one of your older devices, or use your recovery key.',
  ],
  [
    /mistyped|cut short|malformed message|not an invite|starts with tsl/,
    'It is incomplete or mistyped. Copy all of it again.',
  ],
  [/admission token/, 'The relays do not accept this copy of the app. Reload the page to get a newer one.'],
  [/protocol version|different release|newer release|this release reads format/, UPDATED],
  [/rate limit|busy or catching up|shutting down/, 'The relays are busy. Your changes will follow shortly.'],
  [/relay's disk is full/, 'A relay is out of space. Your changes wait on this device for another.'],
  [/over the limit on|larger than the limit/, 'That is more than a board can hold.'],
  [/QuotaExceeded|quota|wait for room/i, 'This browser cannot store any more. Free some disk space.'],
  [/a device here already/, 'This browser has a Tessellate user already. Choose “I am new here” to open it.'],
  [
    /on this device are not saved/,
    'Some of your work, or a change such as a removal, is only on this device. Signing out would drop it.',
  ],
  [
    /replace (it|the recovery key) again/,
    'Your old key still works, and the new one does not. Replace it again.',
  ],
  [
    /replaced or used the recovery key/,
    'Another of your devices replaced or used your recovery key first, or revoked this one.',
  ],
  [
    /one before has not happened/,
    'That recovery key has not taken effect. Use the one that you had before it.',
  ],
  [/not the user's current one/, 'That recovery key was replaced. Only your newest one works.'],
  [/recovery key is another user's/, 'That recovery key is someone else’s.'],
  [/waiting for a majority/, 'The relays have yet to accept this browser. Try again in a moment.'],
  [/HTTPS/, 'This page works only at an address that starts with https://.'],
  [
    /fetch|federation file|could not be loaded/i,
    'Part of the app could not be loaded. Check your connection and reload.',
  ],
];

/** For a refusal whose message no pattern knows. */
const byCode = (noun: Noun): Partial<Record<ErrorCode, string>> => ({
  'not-member': `You are not a member of this ${noun}.`,
  'not-allowed': 'Your role does not allow that.',
  'not-found': 'That is gone already.',
  superseded: 'Someone changed that in the meantime, so nothing was done.',
  'bad-invite': 'The link no longer works. Ask an admin for a new one.',
  'invite-expired': 'The link has expired.',
  'invite-used-up': 'The link has been used as often as it may be. Ask an admin for a new one.',
  'turned-down': 'The members’ devices turned that down.',
  deleted: `The ${noun} was deleted.`,
  purged: 'The board was purged.',
  'refused-work': 'Some of your changes were not saved. Download or discard them first.',
  unsaved: 'Some of your work is not saved yet. Try again once it is.',
  interrupted: 'That was interrupted, and has had no effect. Try again.',
  unavailable: 'The relays cannot supply that now. Try again later.',
  busy: 'The relays are busy. Try again in a moment.',
  'needs-upgrade': UPDATED,
  'store-failed': 'This browser’s storage has failed. Reload the page.',
});

export function explain(error: unknown, noun: Noun = 'board'): string {
  const message = error instanceof Error ? error.message : String(error);
  const known = explanations(noun).find(([pattern]) => pattern.test(message));
  const { code } = Object(error) as { code?: ErrorCode };
  return known?.[1] ?? (code && byCode(noun)[code]) ?? `Something went wrong (${message}).`;
}

export function titleOf(board: { title: string } | undefined, noun: Noun = 'board'): string {
  return board?.title.trim() ? board.title : `Untitled ${noun}`;
}

const TITLE_ORDER = new Intl.Collator(undefined, { numeric: true });

export const byTitle = (a: { title: string }, b: { title: string }): number =>
  TITLE_ORDER.compare(a.title, b.title);

/** Says how the user's time in a board or a space has ended, if it has. */
export function endingOf(access: Access, noun: Noun): string | undefined {
  const endings: Partial<Record<Access, string>> = {
    removed: `You are no longer a member of this ${noun}.`,
    deleted: `This ${noun} was deleted.`,
    forked: `The relays gave two different histories of this ${noun}, so this device has stopped using it.`,
  };
  return endings[access];
}

const DATES = new Intl.DateTimeFormat(undefined, { dateStyle: 'medium', timeStyle: 'short' });

export function dateOf(ms: number): string {
  // A title's date is another member's word, and formatting throws on one that is out of range.
  return Number.isNaN(new Date(ms).getTime()) ? '' : DATES.format(ms);
}

export function count(number: number, noun: string): string {
  return `${number} ${noun}${number === 1 ? '' : 's'}`;
}
