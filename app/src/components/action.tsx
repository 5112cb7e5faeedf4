import { useSignal } from "@preact/signals";
import type { VNode } from "preact";
import { runWithCamera } from "../browser-features";
import { describeError } from "../error-messages";
import { hasCode } from "../errors";
import { ConnectionHelp } from "./connection-help";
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
  const failure = useSignal<{ error: unknown; values: Arguments } | undefined>(undefined);
  const startAction = (values: Arguments, runAction = () => run(...values)): void => {
    if (values[0] instanceof SubmitEvent) values[0].preventDefault();
    if (isRunning.value) return;
    [isRunning.value, failure.value] = [true, undefined];
    runAction()
      .catch((error: unknown) => (failure.value = { error, values }))
      .finally(() => (isRunning.value = false));
  };
  const retryWithCamera = (): void => {
    const { values } = failure.value!;
    // The driver may have edited the form since.
    if (values[0] instanceof SubmitEvent && !(values[0].target as HTMLFormElement).reportValidity()) return;
    startAction(values, () => runWithCamera(() => run(...values)));
  };
  return {
    isRunning: isRunning.value,
    errorNotice: failure.value && (
      <Notice kind="error">
        {describeError(failure.value.error)}
        {hasCode(failure.value.error, "ChargerUnreachable") && <ConnectionHelp onCameraRetry={retryWithCamera} />}
      </Notice>
    ),
    start: (...values) => startAction(values),
  };
}
