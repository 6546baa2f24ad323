// Small pieces that several screens use.

import { type ReactNode, useEffect, useRef, useState } from 'react';

import { colourOf } from './colours';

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
  return (
    <dialog ref={dialog} onClose={onClose} closedby="any" aria-label={title}>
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
  const [copied, setCopied] = useState('');
  const copy = () => void navigator.clipboard.writeText(text).then(() => setCopied(text), console.warn);
  return (
    <div className="row">
      <input
        className="secret"
        readOnly
        aria-label={label}
        value={text}
        onFocus={(event) => event.target.select()}
      />
      <button onClick={copy}>{copied === text ? 'Copied' : 'Copy'}</button>
    </div>
  );
}

/** Asks a second time, in place. */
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
  const click = () => {
    if (isAsking) onConfirm();
    setAsking(!isAsking);
  };
  return (
    <button className={isAsking ? 'danger' : 'quiet'} onClick={click} onBlur={() => setAsking(false)}>
      {isAsking ? question : label}
    </button>
  );
}
