# N: A decimal misses the float that is nearest to it

- **State:** fixed
- **Found by:** a developer, and for the sum a tester of 831e09a; both repeated on c796b1d
- **Test:** `sql::scripts::floats_beside_decimals`, whose statements were seen to fail on the server of 08b98cd

## How it showed
Of 1,000 decimals such as `1798859045.679`, 352 did not equal the `DOUBLE` of the same digits. `0.1::numeric + 0.2 = 0.3` was false, and `0.3::numeric / 0.1` was less than 3, though both were right without the cast.

## Cause
Arrow makes a float of a decimal by dividing two floats, which rounds twice. And a literal such as `0.2` is a `DOUBLE`, so the decimal became one before they were added.

## Fix
A decimal of over 15 digits becomes a float by a division of integers, which rounds once. Arithmetic on a decimal and a literal is done in decimals of up to 76 digits, and only the result becomes a float (`sql::dialect::decimals`). Its type is still `DOUBLE`.

## Cost
Both take longer for each row. A chain of products that would need over 76 digits goes on in floats, and so does a literal that is divided by a decimal.

## Review
A second engineer timed it. [The first fix went through text](N-a-decimal-is-slow-to-become-a-float.md), and took 15 to 35 times as long as before.
