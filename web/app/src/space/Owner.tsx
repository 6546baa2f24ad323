import { useState } from 'react';
import type { BoardInfo, Member, Tessellate, UserId } from 'tessellate-sync';

import { Confirm } from '../parts';

/** Any admin has the owner's rights while there is none. */
export function speaksForOwner({ user }: Tessellate, { role, owner = user }: BoardInfo): boolean {
  return role === 'admin' && owner === user;
}

interface Props {
  /** Those who could become the owner. */
  members: Member[];
  nameOf: (user: UserId) => string;
  onPick: (user: UserId) => void;
}

export function OwnerPicker({ members, nameOf, onPick }: Props) {
  const [picked, setPicked] = useState('');
  const owner = members.find(({ user }) => user === picked)?.user;
  return (
    <details>
      <summary>Choose an owner</summary>
      <p>
        No admin can remove the owner. It alone purges boards, brings the space back within 30 days of its
        deletion, and names the next owner.
      </p>
      <div className="row">
        <select
          className="grow"
          aria-label="New owner"
          value={owner ?? ''}
          onChange={({ target }) => setPicked(target.value)}
        >
          <option value="">Pick a member</option>
          {members.map(({ user }) => (
            <option key={user} value={user}>
              {nameOf(user)} ({user.slice(0, 8)})
            </option>
          ))}
        </select>
        {owner && (
          <Confirm
            key={owner}
            label="Make owner"
            question="Really hand over?"
            onConfirm={() => onPick(owner)}
          />
        )}
      </div>
    </details>
  );
}
