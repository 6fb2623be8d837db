# Bug 1981: the search missed "ascenseur", "wifi" and Thai

## How it showed
It was found by an independent check of documents. Passages that had "L'ascenseur", "Wi-Fi" or the question's Thai words were not found.

## Cause
The words were split by the rules for English.

## Fix
Passages and questions also count the word after an elision, a hyphenated word without its hyphen, and each three letters in a row of a script that has no spaces.

## Test
`a_word_is_found_after_an_elision_without_its_hyphen_and_in_thai`
