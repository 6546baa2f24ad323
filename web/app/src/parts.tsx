// Small pieces that several screens use.

import {
  type InputHTMLAttributes,
  type MouseEvent,
  type ReactNode,
  useCallback,
  useEffect,
  useLayoutEffect,
  useRef,
  useState,
} from 'react';
import type { Role } from 'tessellate-sync';

import { colourOf } from './colours';
import { useLasting } from './hooks';
import { ROLES } from './words';

const READING_MS = 500;
const COPIED_MS = 2000;

export function Logo() {
  return <img className="logo" src="/logo.svg" alt="" />;
}

export function Avatar({ user, name }: { user: string; name: string }) {
  return (
    <span className="avatar" style={{ background: colourOf(user) }} title={name}>
      {Array.from(name)[0]?.toUpperCase()}
    </span>
  );
}

export function Notice({ title, children }: { title: string; children: ReactNode }) {
  return (
    <main className="centred">
      <div className="card">
        <Logo />
        <h1>{title}</h1>
        {children}
      </div>
    </main>
  );
}

export function Problem({ children }: { children: string }) {
  return children ? (
    <p className="problem" role="alert">
      {children}
    </p>
  ) : null;
}

/** A message that shows for a few seconds. */
export function useToast() {
  const [shown, setShown] = useState<{ message: string }>();
  useEffect(() => {
    const timer = shown && setTimeout(() => setShown(undefined), 5000);
    return () => clearTimeout(timer);
  }, [shown]);
  const show = useCallback((message: string) => setShown({ message }), []);
  const toast = shown && (
    <div className="toast" role="alert">
      {shown.message}
    </div>
  );
  return { toast, show };
}

export function Dialog({
  title,
  onClose,
  children,
}: {
  title: string;
  onClose: () => void;
  children: ReactNode;
}) {
  const dialog = useRef<HTMLDialogElement>(null);
  useEffect(() => dialog.current?.showModal(), []);
  const closeIfOutside = ({ target, currentTarget, clientX: x, clientY: y, detail }: MouseEvent) => {
    const { left, right, top, bottom } = currentTarget.getBoundingClientRect();
    // The second half of a double click that opened the dialog lands outside it.
    if (target === currentTarget && detail === 1 && (x < left || x > right || y < top || y > bottom))
      onClose();
  };
  return (
    <dialog ref={dialog} onClose={onClose} onMouseDown={closeIfOutside} aria-label={title}>
      <header>
        <h2>{title}</h2>
        <button className="quiet" onClick={onClose} aria-label="Close">
          ✕
        </button>
      </header>
      {children}
    </dialog>
  );
}

export function Copyable({ label, text }: { label: string; text: string }) {
  return (
    <div className="row">
      <input
        className="secret"
        readOnly
        aria-label={label}
        value={text}
        onFocus={(event) => event.target.select()}
      />
      <CopyButton text={text} />
    </div>
  );
}

export function CopyButton({ text }: { text: string }) {
  const [copied, setCopied] = useState('');
  const copy = () =>
    void navigator.clipboard.writeText(text).then(
      () => {
        setCopied(text);
        setTimeout(setCopied, COPIED_MS, '');
      },
      () => prompt('The browser did not allow copying. Copy it from here:', text),
    );
  return <button onClick={copy}>{copied === text ? 'Copied' : 'Copy'}</button>;
}

/** Follows `name`, except while the user is typing another. Leaving the field or the screen submits that. */
export function NameField({
  name,
  onRename,
  ...attributes
}: { name: string; onRename: (name: string) => void } & InputHTMLAttributes<HTMLInputElement>) {
  // Once submitted, it shows until `name` changes.
  const [typed, setTyped] = useState<{ value: string; replaces?: string }>();
  if (typed?.replaces !== undefined && typed.replaces !== name) setTyped(undefined);
  const finish = () => {
    if (!typed || typed.replaces !== undefined) return;
    setTyped(typed.value === name ? undefined : { ...typed, replaces: name });
    if (typed.value !== name) onRename(typed.value);
  };
  const latestFinish = useRef(finish);
  useLayoutEffect(() => void (latestFinish.current = finish));
  useLayoutEffect(() => () => latestFinish.current(), []);
  return (
    <input
      {...attributes}
      value={typed?.value ?? name}
      onChange={({ target: { value } }) => setTyped({ value })}
      onKeyDown={(event) =>
        event.key === 'Enter' && !event.nativeEvent.isComposing && event.currentTarget.blur()
      }
      onBlur={finish}
    />
  );
}

export function RolePicker({
  label,
  role,
  onPick,
}: {
  label: string;
  role: Role;
  onPick: (role: Role) => void;
}) {
  return (
    <select aria-label={label} value={role} onChange={(event) => onPick(event.target.value as Role)}>
      {Object.entries(ROLES).map(([value, text]) => (
        <option key={value} value={value}>
          {text}
        </option>
      ))}
    </select>
  );
}

/** Asks a second time, in place, and takes no answer before the question can have been read. */
export function Confirm({
  label,
  question,
  onConfirm,
}: {
  label: string;
  question: string;
  onConfirm: () => void;
}) {
  const [isAsking, setAsking] = useState(false);
  const isRead = useLasting(isAsking, READING_MS);
  const click = () => {
    if (isRead) onConfirm();
    setAsking(!isRead);
  };
  return (
    <button
      className={isAsking ? 'danger' : 'quiet'}
      aria-disabled={isAsking && !isRead}
      onClick={click}
      onBlur={() => setAsking(false)}
    >
      {isAsking ? question : label}
    </button>
  );
}

/** A double click, or Enter held down, presses one of the app's buttons once, and none that takes its place. */
export function ignoreDoubleClicks(): void {
  const ignore = (event: Event) => {
    if (!(event.target instanceof Element) || event.target.closest('.excalidraw')) return;
    if (!event.target.closest('button')) return;
    event.preventDefault();
    event.stopPropagation();
  };
  addEventListener('click', (event) => event.detail > 1 && ignore(event), true);
  addEventListener('keydown', (event) => event.repeat && event.key === 'Enter' && ignore(event), true);
}
