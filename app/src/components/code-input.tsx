import type { Signal } from "@preact/signals";
import type { VNode } from "preact";

interface CodeInputProps {
  id: string;
  code: Signal<string>;
  /** The number of groups of four characters. */
  groupCount: number;
  isRequired?: boolean;
}

/** A field for a printed code, which the keyboard must not correct. */
export function CodeInput({ id, code, groupCount, isRequired = false }: CodeInputProps): VNode {
  return (
    <input
      id={id}
      class="code"
      required={isRequired}
      autocomplete="off"
      autocapitalize="characters"
      spellcheck={false}
      placeholder={Array<string>(groupCount).fill("XXXX").join("-")}
      value={code}
      onInput={(event) => (code.value = event.currentTarget.value)}
    />
  );
}
