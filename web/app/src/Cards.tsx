// What the list of groups and a space's list have in common.

import { type ReactNode, type SubmitEvent, useState } from 'react';

import { colourOf } from './colours';
import { useAction } from './hooks';
import { Problem } from './parts';

interface CardProps {
  id: string;
  href: string;
  title: string;
  /** The text of the mark, if there is anything unread. */
  unread?: string | false;
  details: (string | false | undefined)[];
  className?: string;
  /** A button, and why it failed. */
  children?: ReactNode;
}

export function Card({ id, href, title, unread, details, className, children }: CardProps) {
  return (
    <article className={className}>
      <a href={href}>
        {/* The ids of a space's boards all begin alike. */}
        <span className="cover" style={{ backgroundColor: colourOf(id.slice(-8)) }} />
        <strong>{title}</strong>
        {unread && <span className="unread">{unread}</span>}
        {details.map((detail) => detail && <small key={detail}>{detail}</small>)}
      </a>
      {children}
    </article>
  );
}

/** Makes something with the title, and resolves with its address. */
type Maker = (title: string) => Promise<string>;

/** A heading, and a button for each of the `makers`, by its label. Enter presses the first. */
export function NewBoard({ makers, children }: { makers: Record<string, Maker>; children: ReactNode }) {
  const [title, setTitle] = useState('');
  const { run, error } = useAction();
  const labels = Object.keys(makers);
  const create = (event: SubmitEvent) => {
    event.preventDefault();
    const make = makers[event.nativeEvent.submitter?.textContent ?? labels[0] ?? ''];
    if (!make) return;
    run(async () => {
      location.hash = await make(title.trim());
      // Until this page has gone, one more Enter would make a second board.
      await new Promise((resolve) => addEventListener('hashchange', resolve, { once: true }));
    });
  };
  return (
    <>
      <div className="row wrap">
        {children}
        {labels.length > 0 && (
          <form className="row wrap" onSubmit={create}>
            <input
              aria-label="Title of a new board"
              placeholder="Title"
              maxLength={60}
              value={title}
              onChange={(event) => setTitle(event.target.value)}
            />
            {labels.map((label, index) => (
              <button key={label} className={index === 0 ? 'primary' : ''}>
                {label}
              </button>
            ))}
          </form>
        )}
      </div>
      <Problem>{error}</Problem>
    </>
  );
}
