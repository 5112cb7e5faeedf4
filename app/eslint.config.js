import js from "@eslint/js";
import typescript from "typescript-eslint";

/** Two words, of which one is in lower case. */
const PROSE = "/(^| )[a-z]{2,} | [a-z]{2,}( |[.,?!]|$)/";
const TEXT_ATTRIBUTE = "JSXAttribute[name.name=/^(alt|detail|placeholder|title|.*(label|Label|Text))$/]";
/** A capitalized word, other than the product's name. */
const WORD = "/^(?!Cowbridge$)[A-Z][a-z]+[….?!]?$/";
const UNTRANSLATED_SELECTORS = [
  "JSXText[value=/(?<!k)[A-Za-z]{2}(?<!kW)/]:not([value='Cowbridge'])",
  `${TEXT_ATTRIBUTE} > Literal[value=/[a-z]{2}/]`,
  `:not(JSXAttribute[name.name='class'], BinaryExpression) > Literal[value=${PROSE}]`,
  `:not(BinaryExpression, SwitchCase) > Literal[value=${WORD}]`,
  `:not(JSXAttribute[name.name='class'] *) > TemplateElement[value.raw=${PROSE}]`,
];

export default typescript.config(
  { ignores: ["dist", "generated", "test-results"] },
  js.configs.recommended,
  typescript.configs.recommended,
  {
    files: ["src/**"],
    extends: [typescript.configs.recommendedTypeChecked],
    languageOptions: { parserOptions: { projectService: true } },
  },
  {
    files: ["src/**/*.tsx", "src/{error-messages,format,sessions}.ts"],
    rules: {
      "no-restricted-syntax": [
        "error",
        ...UNTRANSLATED_SELECTORS.map((selector) => ({
          selector,
          message: "Put this text in locales/app, and call `translate`.",
        })),
      ],
    },
  },
);
