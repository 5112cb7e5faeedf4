/** The building blocks of every screen. */

import { ChevronLeft, ChevronRight, CircleAlert, CircleCheck, Info, type LucideIcon } from "lucide-preact";
import type { ComponentChildren, VNode } from "preact";
import { useEffect, useRef } from "preact/hooks";
import { translate } from "../languages";

interface Parent {
  children?: ComponentChildren;
}

export function Screen({ title, backHref, children }: Parent & { title: string; backHref?: string }): VNode {
  const heading = useRef<HTMLHeadingElement>(null);
  useEffect(() => {
    document.title = `${title} · Cowbridge`;
    scrollTo(0, 0);
    // Screen readers announce the new screen, unless the driver is already typing in it.
    if (!document.activeElement?.matches("input")) heading.current?.focus({ preventScroll: true });
  }, [title]);
  return (
    <main>
      <header>
        {backHref && (
          <a class="icon-button" href={backHref} aria-label={translate("layout-back")}>
            <ChevronLeft />
          </a>
        )}
        <h1 ref={heading} tabIndex={-1}>
          {title}
        </h1>
      </header>
      {children}
    </main>
  );
}

const NOTICE_ICONS = { info: Info, success: CircleCheck, warning: CircleAlert, error: CircleAlert };

export function Notice(props: Parent & { kind: keyof typeof NOTICE_ICONS; title?: string }): VNode {
  const Icon = NOTICE_ICONS[props.kind];
  return (
    <div class={`notice ${props.kind}`} role={props.kind === "error" ? "alert" : "status"}>
      <Icon />
      <div>
        {props.title && <strong>{props.title}</strong>}
        {props.children}
      </div>
    </div>
  );
}

export function EmptyState({ Icon, title, children }: Parent & { Icon: LucideIcon; title: string }): VNode {
  return (
    <section class="empty">
      <Icon size={36} />
      <h2>{title}</h2>
      <p>{children}</p>
    </section>
  );
}

export function Label({ title, detail }: { title: string; detail?: string }): VNode {
  return (
    <span class="label">
      <strong>{title}</strong> {detail && <small>{detail}</small>}
    </span>
  );
}

interface RowProps {
  href: string;
  title: string;
  detail?: string;
  amount?: string;
  amountDetail?: string;
}

export function LinkRow({ href, title, detail, amount, amountDetail }: RowProps): VNode {
  return (
    <li>
      <a class="row" href={href}>
        <Label title={title} detail={detail} />
        {amount && <Label title={amount} detail={amountDetail} />}
        <ChevronRight size={18} />
      </a>
    </li>
  );
}

export function Spinner({ children }: Parent): VNode {
  return (
    <p class="waiting" role="status">
      {children}
    </p>
  );
}
