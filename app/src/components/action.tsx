import { useSignal } from "@preact/signals";
import type { VNode } from "preact";
import { describeError } from "../errors";
import { Notice } from "./layout";

export interface Action<Arguments extends unknown[]> {
  /** Does nothing while the action is running, so a double tap runs it once. */
  start: (...values: Arguments) => void;
  isRunning: boolean;
  errorNotice: VNode | undefined;
}

/** Tracks an asynchronous action that the driver starts. */
export function useAction<Arguments extends unknown[]>(
  run: (...values: Arguments) => Promise<unknown>,
): Action<Arguments> {
  const isRunning = useSignal(false);
  const message = useSignal("");
  return {
    isRunning: isRunning.value,
    errorNotice: message.value ? <Notice kind="error">{message.value}</Notice> : undefined,
    start(...values) {
      if (values[0] instanceof SubmitEvent) values[0].preventDefault();
      if (isRunning.value) return;
      [isRunning.value, message.value] = [true, ""];
      run(...values)
        .catch((error: unknown) => (message.value = describeError(error)))
        .finally(() => (isRunning.value = false));
    },
  };
}
