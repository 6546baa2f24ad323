# A browser test missed the word that the store was full

**How it showed.** `a device whose own work fills the browser opens, exports that work and sends it` hung.

**Cause.** It adds attachments until one fails, and only then listened for the error that says that writes wait for room. The device starts again after that failure, and its first write no longer fitted,
so it said so at once, and only once. Rows had grown a little, which had left less room after the last attachment. The product was right: the edit stayed `saving`.

**Fix.** The test listens from the start, and for that error alone. Its assertions are unchanged. A model reviewer noted that other errors then went unnoticed, so any that comes during the edits fails it.
